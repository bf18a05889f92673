package wire

// A Rule is a behavior of the state machine that starts with an entry version, which is the rule's value. Code tests
// a rule and never compares entry versions, so this table lists every difference between two versions.
type Rule uint32

// IsActive reports whether a shard or command of entryVersion follows the rule.
func (r Rule) IsActive(entryVersion uint32) bool { return entryVersion >= uint32(r) }

// GetEntryVersion returns the first entry version that has the rule.
func (r Rule) GetEntryVersion() uint32 { return uint32(r) }

// The rules of entry version 2.
const (
	RuleVersionHeader       Rule = EntryVersion2 // A log entry starts with its version.
	RuleValidatedCommands   Rule = EntryVersion2 // A write with an unknown type, field or Redis command stops the replica.
	RuleFragments           Rule = EntryVersion2 // A large command is replicated as several entries.
	RuleCanonicalRequestIDs Rule = EntryVersion2 // A UUIDv7 or ULID ignores case, and 26 hexadecimal digits are opaque.
	RuleDetachedResults     Rule = EntryVersion2 // User data in the result of an opaque request ID expires.
	RuleSharedResults       Rule = EntryVersion2 // Request records share equal, large Redis replies.
	RuleHashExpiryMark      Rule = EntryVersion2 // A new hash field inherits only an expiry time that was set on the hash.
	RuleStringEditCost      Rule = EntryVersion2 // Consecutive APPEND and SETRANGE on one key count its length once.
	RuleRestoreHistory      Rule = EntryVersion2 // A restore step can check that the shard still has the earlier steps.
	RuleQuorumReads         Rule = EntryVersion2 // A leader's reads respect the highest time in its log, so followers give evidence.
	RuleChecksummedVersion  Rule = EntryVersion2 // A replica's checksum covers the entry version and the record migration.
)

// The rules of entry version 3.
const (
	RuleSetTTL              Rule = EntryVersion3 // OpSetTTL exists.
	RuleInitialTTL          Rule = EntryVersion3 // An increment can give a TTL to the key that it creates.
	RuleExpiryInResults     Rule = EntryVersion3 // The result of a write has the row's expiry time.
	RuleFailedIndex         Rule = EntryVersion3 // The failure of an atomic batch has the index of its operation.
	RuleLists               Rule = EntryVersion3 // Redis lists exist, and deleting a partition deletes them.
	RuleConditionalPrograms Rule = EntryVersion3 // A Redis program can have conditions, for scripts and WATCH.
)

// The rules of entry version 4.
const (
	RuleWorkLimits            Rule = EntryVersion4 // A WorkMeter bounds each operation, its result and each entry.
	RuleCheckedListElements   Rule = EntryVersion4 // A list element is found only if its live header contains it.
	RuleGrownConditions       Rule = EntryVersion4 // Conditions whose rows have grown past the read limit are a conflict.
	RuleExactWatchEnds        Rule = EntryVersion4 // A row that is put and deleted again ends a watch, and an undone operation ends none.
	RuleTransactionForms      Rule = EntryVersion4 // A transaction with WATCH matches the request record of the same one without it.
	RuleReplicatedRedisTime   Rule = EntryVersion4 // An absolute Redis expiry time is compared with replicated time.
	RuleLaterClock            Rule = EntryVersion4 // Command.later_clock_ms bounds how far ahead a new request ID may be.
	RuleSetRemovesHiddenRows  Rule = EntryVersion4 // SET removes the fields and the list that the previous string hid.
	RuleNegatableCounts       Rule = EntryVersion4 // LREM and LPOS reject a count or rank of -2^63.
	RuleRedactedReplies       Rule = EntryVersion4 // A permanent record keeps a Redis null, a 0 or the first word of an error.
	RuleRestoreClearsRecords  Rule = EntryVersion4 // An empty first load of a restore deletes the shard's request records.
	RuleCancelledRestoreState Rule = EntryVersion4 // A cancelled restore leaves an empty restore state.
	RuleStrongDigest          Rule = EntryVersion4 // A request record has a prefix of the operation's SHA-256.
	RulePutHashExpiry         Rule = EntryVersion4 // A put can mark its expiry time as that of its Redis hash.
	RuleMinLastVersion        Rule = EntryVersion4 // Command.min_last_version raises the counter of key versions.
	RuleReproducibleVersions  Rule = EntryVersion4 // A replay ends at the same counter of key versions as the first apply.
	RuleRowChecksums          Rule = EntryVersion4 // A row is stored with a checksum.
)

// The rules of entry version 5.
const (
	RuleNamespaceLifeCycle Rule = EntryVersion5 // A restore loads reserved namespaces, and a command can drop namespaces.

	RuleChecksummedState Rule = EntryVersion5 // A replica's checksum covers every replicated field of the ShardState.
	RuleIntents          Rule = EntryVersion5 // A prepared Redis program locks its partition until it applies or is cancelled.
	RuleKeyedRecords     Rule = EntryVersion5 // A request record has a checksum, and keyed digests for its request ID and partition key.
	RulePurge            Rule = EntryVersion5 // The delete of a partition can also redact its recorded results.
	RuleOldRowChecksums  Rule = EntryVersion5 // Each replica adds a checksum to the rows that have none.
	RuleCommitMembers    Rule = EntryVersion5 // The commit of several scripts can record a reply under each request ID.
	RuleHashHeader       Rule = EntryVersion5 // EXPIRE and PERSIST of a Redis hash write its header, and none of its fields.
	RuleWatchRows        Rule = EntryVersion5 // A watch is a row, so no other watch displaces it, and a stamp counts a bounded number of rows.
	RuleAppend           Rule = EntryVersion5 // OpAppend exists, and a put that creates such a sort key raises the counter of versions.
	RuleCacheGrants      Rule = EntryVersion5 // A shard has cache grants, and refuses an unmarked change of a granted partition.
	RuleChangeFeed       Rule = EntryVersion5 // A command can start a namespace's feed, and each of its writes then stores a change.
	RuleOpaqueIDPolicy   Rule = EntryVersion5 // A request can reject new opaque request IDs, or give their records an expiry hour.
	RuleExpiryRequests   Rule = EntryVersion5 // A replica stores up to which key it has filed expiry requests.
	RuleUnusedHeaders    Rule = EntryVersion5 // A command can delete the headers of hashes that have no field left.
	RuleStandby          Rule = EntryVersion5 // A namespace has a role, which can refuse writes and admit the changes of another cluster.
	RuleChecks           Rule = EntryVersion5 // OpCheck exists.
	RuleMinimum          Rule = EntryVersion5 // An increment can have a lower bound.
	RuleDefaultTTL       Rule = EntryVersion5 // A request can give a TTL to each key that it would leave without one.
	RuleShardKeys        Rule = EntryVersion5 // Request.shard_key and BackupRow.shard_key_hash decide the hashes of partitions.
)
