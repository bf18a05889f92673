package wire

import "time"

// FullDiskRetryAfter is the retry hint of a write that full disks refuse. It exceeds an interactive action's timeout, so
// such an action fails at once. Actions that waited would all resume together, apply a write each and then time out.
const FullDiskRetryAfter = 5 * time.Second
