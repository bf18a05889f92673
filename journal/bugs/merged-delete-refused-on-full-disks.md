# Full disks refused a delete for other callers' puts

- **Found by** the model-run test of the SDK. About 160 of 200 deletes failed beside concurrent puts of the same client.
- **Cause:** the SDK merged them into one frame, and a full shard refuses all writes of a frame that adds data.
- **Fix:** outside an action, writes that add data and those that do not form separate groups. That includes the commands of a sidecar's connections.
- **Test:** `TestFullDisksRefuseNoDeleteForOtherCallersPuts`.
- **Failed attempt:** a lane for each kind doubled the window of unanswered frames, and failed `TestWriteCancelledInOpenGroupIsRefused`.
- **Cost:** a mix of puts and deletes takes more frames. Not measured.
