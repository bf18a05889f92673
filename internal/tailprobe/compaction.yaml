extends: overload-compaction
duration: 120s
