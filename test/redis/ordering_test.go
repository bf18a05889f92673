package redis

import (
	"strconv"
	"testing"
)

func TestReaderNeverSeesALaterWriteOfAPipelineFirst(t *testing.T) {
	t.Parallel()
	const pairCount = 300
	address := getSharedSidecar(t).RedisAddress
	writer, reader, written := dialRedis(t, address), dialRedis(t, address), make(chan error, 1)
	var writes [][]string
	for index := range pairCount {
		writes = append(writes, []string{"set", "ordering-data", strconv.Itoa(index)}, []string{"set", "ordering-ready", strconv.Itoa(index)})
	}
	go func() {
		_, err := writer.runPipeline(writes...)
		written <- err
	}()
	for len(written) == 0 {
		replies, err := reader.runPipeline([]string{"get", "ordering-ready"}, []string{"get", "ordering-data"})
		requireNoError(t, err)
		// An absent key counts as 0.
		ready, _ := strconv.Atoi(replies[0].Text)
		if data, _ := strconv.Atoi(replies[1].Text); ready > data {
			t.Fatalf("read ready=%s and then data=%s", replies[0], replies[1])
		}
	}
	requireNoError(t, <-written)
}
