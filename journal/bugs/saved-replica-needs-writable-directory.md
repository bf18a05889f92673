# A saved replica could not be exported from a read-only mount

- **Found by** a model-run test of export.
- **How it showed:** `export --saved-replica` exited with `open .../pebble/LOCK: read-only file system`.
- **Cause:** Pebble creates its lock file even with `ReadOnly`.
- **Fix:** a checkpoint is opened without the lock, since nothing writes to it. Several exports can also read one directory at once.
- **Test:** `engine.TestCheckpointOpensOnReadOnlyFileSystem`. The command was rerun on a read-only bind mount.
- **Cost:** none.
