# Viewers of one partition each, which all arrive at the start of the measured period.
extends: feed
duration: 20s
feed: {consumers: 0, viewers: 10000}
