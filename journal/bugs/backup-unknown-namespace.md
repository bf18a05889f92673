# Entries without a namespace made every backup unreadable

**Found by** the model-run test of the operator's tools.

**How it showed.** Clients had written directly to storage nodes, which stored the rows under namespace ID 0. `backup` then exited with 0, and
`verify` and `restore` with 1. By reading, `trust-survivors` did the same if it lost the creation of a namespace.

**Cause.** The reader required a namespace of the configuration for every entry, and the writer checked nothing.

**Fix.** The writer leaves out every entry whose namespace the configuration lacks, and fails if the configuration has changed that by the end. The
reader leaves out those of namespace 0, so existing backups restore. Both say how many. Any other unknown ID in an existing backup gets a new
namespace, because its manifest may have another cluster's configuration, and those rows were then live.

**Test.** `backup.TestEntriesOfUnknownNamespacesAreLeftOut` and, on a backup that bddeed1 wrote,
`backup.TestBackupWithEntriesOfNoNamespaceIsReadable`, `integration.TestBackupWithEntriesOfNoNamespaceRestores` and
`integration.TestEntriesOfALostNamespaceAreRestoredUnderANewName`.

**Cost.** `backup` decodes every entry, and reads the configuration when it starts. Not measured.
