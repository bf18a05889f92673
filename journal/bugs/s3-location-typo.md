# A backup for S3 went to the working directory

**Found by** the model-run test of backup, restore, import and export.

**How it showed.** `backup s3:/backups/monday --s3-endpoint URL` exited with 0 and wrote a local directory named `s3:`.

**Cause.** Every location without `://` was a directory, and the endpoint was then ignored.

**Fix.** Both are usage errors, and the summary names the location.

**Test.** `objectstore.TestInvalidLocationsAreRejectedWithoutShowingSecrets`.

**Cost.** A script that passes `--s3-endpoint` with a directory must drop the flag.
