extends: overload-compaction
duration: 100s
