# A steady load on a namespace with a change feed, and a consumer of all its changes.
extends: steady
kind: feed
feed: {consumers: 1}
