package main

import (
	"encoding/json"
	"errors"
	"flag"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/client"
)

var (
	exportPath    = flag.String("export", "", "output of kvgate export for one namespace, which -mode check adds to the history")
	exportStartMs = flag.Int64("export-start-ms", 0, "Unix time before the start of the export, or of the backup that it was restored from")
	exportEndMs   = flag.Int64("export-end-ms", 0, "Unix time after the end of that export or backup")
)

// exportProtocol only names the reads of an export.
type exportProtocol struct{ protocol }

func (exportProtocol) getName() string { return "export" }

type exportedData struct {
	rows      map[client.Key]row
	rowCounts map[string]int64
	lists     map[string][]row
}

func loadExport(path string) exportedData {
	file, err := os.Open(path)
	exitOnError(err)
	defer file.Close()
	data := exportedData{map[client.Key]row{}, map[string]int64{}, map[string][]row{}}
	for decoder := json.NewDecoder(file); ; {
		var line struct {
			PartitionKey string `json:"partition_key"`
			SortKey      string `json:"sort_key"`
			ListKey      string `json:"list_key"`
			Value        []byte
			Version      uint64 `json:",string"`
		}
		if err = decoder.Decode(&line); errors.Is(err, io.EOF) {
			return data
		}
		exitOnError(err)
		item := row{line.SortKey, string(line.Value), line.Version, true}
		if line.ListKey != "" {
			data.lists[line.ListKey] = append(data.lists[line.ListKey], item)
			continue
		}
		data.rows[client.Key{Partition: line.PartitionKey, Sort: line.SortKey}] = item
		data.rowCounts[line.PartitionKey]++
	}
}

func (d exportedData) getRow(partition, sortKey string) row {
	return d.rows[client.Key{Partition: partition, Sort: sortKey}]
}

func (d exportedData) listProfileGenerations(partition string) (generations []int64) {
	var fieldPrefix string
	if hasHashTag(partition) {
		fieldPrefix = string(rune(len(partition))) + partition
		generations = decodeGenerations([]any{"LRANGE", "", -profileListLength}, d.lists[partition+"list"])
	}
	for index := range profileFieldCount {
		generations = append(generations, decodeGenerations([]any{"HGET", "", index}, []row{d.getRow(partition, fieldPrefix+strconv.Itoa(index))})...)
	}
	return generations
}

// addExportReads adds a read of each written key, present in the export or not, that lasts from start to end.
// It omits queues, whose elements have no order, and keys with a short TTL, which can expire before a restore.
func (r *recorder) addExportReads(data exportedData, start, end time.Duration) {
	for key := range r.collectWrittenKeys() {
		read := event{Kind: kindRead, Key: key, Protocol: "export", Start: start, End: end}
		switch partition, sortKey, hasSortKey := strings.Cut(key, "/"); {
		case !hasSortKey:
			read.Order = data.rowCounts[partition]
			r.addEvent(read)
			r.addComparison(kindEqual, "export", partition, read.Order, parseOrder(data.getRow(partition, formatLedgerKey(read.Order)).value))
		case sortKey == "list":
			for _, element := range data.lists[partition] {
				read.Order, read.Values, read.Detail = read.Order+1, append(read.Values, parseOrder(element.value)), element.value
			}
			r.addEvent(read)
		case sortKey == "profile":
			r.addProfileRead("export", partition, start, end, data.listProfileGenerations(partition))
		case sortKey != "queue" && sortKey != "toggle":
			r.addRead(exportProtocol{}, key, start, end, data.getRow(partition, sortKey))
			if sortKey == groupSortKeys[0] {
				r.compareGroup(partition, []row{data.getRow(partition, "a"), data.getRow(partition, "b"), data.getRow(partition, "c")})
			}
		}
	}
}

func loadHistoryWithExport() (time.Time, []event) {
	r := &recorder{}
	if r.startTime, r.events = loadHistory(); *exportPath != "" {
		r.addExportReads(loadExport(*exportPath), time.UnixMilli(*exportStartMs).Sub(r.startTime), time.UnixMilli(*exportEndMs).Sub(r.startTime))
	}
	return r.startTime, r.events
}
