# Export and import lost the expiry of a hash

**Found by** a model's review of the documents.

**How it showed.** Fields that were added to an imported hash never expired. The documents advised repeating `EXPIRE`.

**Cause.** An export had each row's time, but not the mark that makes it the hash's.

**Fix.** The line has `is_hash_expiry`, and a put can set that mark under entry version 4. Sending `PEXPIREAT` instead would have given the time to
rows of the key that have none, or their own.

**Test.** `integration.TestImportIsExact`, the case of a hash.

**Cost.** A new field and a new option. An earlier release's `import` rejects such a line. For its clusters, see
[import-hash-expiry-earlier-release.md](import-hash-expiry-earlier-release.md).
