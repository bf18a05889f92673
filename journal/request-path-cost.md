# What remains of an action's cost

## Problem

Saturated `chat` was no faster than beb1449a, at 1.33M calls/s against a target of 2M. An unloaded call seemed to cost the servers more than in that release.

## Changes

| Change | Gain |
| --- | --- |
| Decoding the usual operation and result without the field loop | 100 gets take 2.0 µs instead of 4.0 |
| Scratch memory for a gateway's storage requests and responses, two passes to group its reads, and one block for a list of messages | With the row above, 4% of a saturated gateway's CPU time |
