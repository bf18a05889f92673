package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

const (
	fileFormatVersion = 1
	gzipSuffix        = ".gz"
)

// fileHeader is the first line of a history file. Each further line is one operation.
type fileHeader struct {
	FormatVersion  int `json:"format_version"`
	OperationCount int `json:"operation_count"`
	*History
}

// WriteFile saves the history as JSON lines, compressed if path ends in ".gz".
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if !strings.HasSuffix(path, gzipSuffix) {
		return errors.Join(h.encode(file), file.Close())
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(h.encode(compressor), compressor.Close(), file.Close())
}

func (h *History) encode(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(fileHeader{fileFormatVersion, len(h.Operations), h}); err != nil {
		return err
	}
	for _, operation := range h.Operations {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// ReadFile loads a history that WriteFile saved.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var input io.Reader = file
	if strings.HasSuffix(path, gzipSuffix) {
		if input, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("read history path=%q: %w", path, err)
		}
	}
	loaded, err := decodeHistory(json.NewDecoder(input))
	if err != nil {
		return nil, fmt.Errorf("read history path=%q: %w", path, err)
	}
	return loaded, nil
}

func decodeHistory(decoder *json.Decoder) (*History, error) {
	header := fileHeader{History: &History{}}
	if err := decoder.Decode(&header); err != nil {
		return nil, err
	}
	if header.FormatVersion != fileFormatVersion {
		return nil, fmt.Errorf("format_version=%d, expected %d", header.FormatVersion, fileFormatVersion)
	}
	for index := range header.OperationCount {
		operation := &Operation{}
		if err := decoder.Decode(operation); err != nil {
			return nil, fmt.Errorf("operation %d of operation_count=%d: %w", index, header.OperationCount, err)
		}
		if operation.Request == nil {
			return nil, fmt.Errorf("operation %d has no request", index)
		}
		header.Operations = append(header.Operations, operation)
	}
	return header.History, nil
}
