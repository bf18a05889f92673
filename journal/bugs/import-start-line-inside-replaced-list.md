# The advised --start-line failed for good if the input replaced a list later

**Found by** a model-run test of the clients and connectors.

**How it showed.** A list of 100 elements spanned the advised line, and a later copy had 10. After an interruption, each repeat failed with "index=42 is past
the end of list" and advised the same line.

**Cause.** Lanes write several blocks ahead of the advised line. A list's line above index 0 can be repeated only while the list has that many elements, which
a later line had undone.

**Fix.** A line that would leave its list too short for a repeat of an unfinished block starts a new block, and is sent only once all earlier lines are written.

**Test.** `TestNextLineNeedsNoElementThatALaterLineRemoves`. The tester's script finishes at the first repeat.

**Cost.** One wait for the batches in flight per such line; not measured. One export has no such line.
