# feed-viewers with an HTTP connection for each viewer.
extends: feed-viewers
feed: {viewers_use_http: true}
