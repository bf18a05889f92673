# Five times capacity for 30 minutes. No storage node fails, so every election is a false one.
extends: burst
interval: 2s
burst: {duration: 30m}
