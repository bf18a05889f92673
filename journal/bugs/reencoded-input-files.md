# Input files that an editor or a paste had changed

**Found by** running about 200 variants of a cluster configuration, a settings file, a scenario, an import file, and token, password, key and CA files, and by trying UTF-16 copies.
No variant of the first four was misread. An import keeps a value's Unicode form and no-break spaces, as it must.

| File | Before | Now |
| --- | --- | --- |
| Passwords with CR line ends | One password that no client has, and no message | Rejected with the line and the cause |
| Passwords in UTF-16 | "has 1 bytes" | Rejected with the line and the cause |
| A token in UTF-16, after a comment or after `Bearer` | "the token is unknown" | Rejected with the cause. kvbench's probes share that reader, and so skip a byte order mark too |
| A backup key with a space at a line's end, or a line of spaces | Rejected | Accepted |
| YAML with a no-break space, a code fence or a `//` comment | The library's error, often for another line | The line and the cause |

**Tests.** `TestPasswordFileOfAnotherEncodingOrLineEndIsRejected`, `TestReadTokenFileNamesTheDefectButNotTheToken`, `TestEncryptedStoreShowsPlainContentAndSizes` and `TestSyntaxErrorNamesPastedText`.
