# The advised --start-line failed for good if a later line expired the list

**Found by** a model-run test of [an earlier fix](import-start-line-inside-replaced-list.md).

**How it showed.** A later copy of a list had an `expires_at` in the past. After an interruption, each repeat failed with "index=1 is past the end of list".

**Cause.** The earlier fix took a list's length after a line as its index plus 1, but an expired line deletes the list.

**Fix.** An expired line leaves a length of 0, and itself requires no element.

**Test.** `TestExpiredLineRemovesEveryElementAndRequiresNone`. The tester's script finishes at the first repeat.

**Cost.** None. A list whose time passes after its later copy was dispatched can still need a repeat from line 1.
