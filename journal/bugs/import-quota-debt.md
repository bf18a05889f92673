# Under a quota of a few calls per second, an import's own batch ended it

**Found by** the model-run test of recent fixes, as a gap in the [first fix](import-starves-under-quota.md).

**How it showed.** At 1 to 5 calls per second, `import` exited with 6 after about 130 s on an idle cluster.

**Cause.** A batch of 1,024 calls passes at once, and the tenant's debt then outlasts `--retry-timeout`.

**Fix.** A hint of the maximum length, which only such a debt gives, restarts the timeout after its wait. At 2 calls per second the import was still running
when the check ended, after 290 s.

**Test.** A case in `TestSenderOutlastsAnOverloadWhileTheImportAdvances`.

**Cost.** An outage that begins during such a wait ends the import up to a minute later.
