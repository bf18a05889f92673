# An import under a tenant's quota ended as an outage

**Found by** the model-run test of operations.

**Symptom.** At 200 calls per second, `import` exited with 6 after 2 minutes, while it wrote at the full quota.

**Cause.** Its 16 lanes race for the quota, and one lost for all of `--retry-timeout`.

**Fix.** In `import` and `import-redis`, a timeout that ends in an overload is granted again if any operation of the run has succeeded during it. A batch that also meets an outage
counts as that. `restore` already ignored overload.

**Failed attempt.** Ignoring overload altogether left an import running forever when nothing was admitted, which a test of `jsonl` showed.

**Test.** `TestSenderOutlastsAnOverloadWhileTheImportAdvances`.

**Cost.** An overload that admits nothing can last twice `--retry-timeout` before the import ends.
