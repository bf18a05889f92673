package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
)

// itemJSON has the same fields as an item of the HTTP API.
type itemJSON struct {
	SortKey       *string `json:"sort_key,omitempty"`
	SortKeyBase64 []byte  `json:"sort_key_base64,omitempty"`
	Value         []byte  `json:"value"`
	Version       uint64  `json:"version,string"`
	ExpiresAtMs   int64   `json:"expires_at_ms,omitempty"`
}

func newItemJSON(item client.Item) itemJSON {
	// A nil slice would be encoded as null.
	converted := itemJSON{Value: append([]byte{}, item.Value...), Version: item.Version}
	if !item.ExpiresAt.IsZero() {
		converted.ExpiresAtMs = item.ExpiresAt.UnixMilli()
	}
	if utf8.ValidString(item.SortKey) {
		converted.SortKey = &item.SortKey
	} else {
		converted.SortKeyBase64 = []byte(item.SortKey)
	}
	return converted
}

// outputFlag is --output.
type outputFlag struct{ format *choice }

func (f *outputFlag) registerOutput(command *cobra.Command) {
	f.format = newChoice("text", "json")
	command.Flags().VarP(f.format, "output", "o", "output format (or KVGATE_OUTPUT)")
}

func (f *outputFlag) isJSON() bool { return f.format.value == "json" }

// printResult writes document as JSON or text as a line, as --output says.
func (f *outputFlag) printResult(output io.Writer, document any, text string) error {
	if f.isJSON() {
		return json.NewEncoder(output).Encode(document)
	}
	_, err := fmt.Fprintln(output, text)
	return err
}

// isCharacterDevice reports whether stream is a terminal or a device such as /dev/null.
func isCharacterDevice(stream any) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// isPathOfStream reports whether path, such as /dev/stdout, names the file that stream has open.
func isPathOfStream(path string, stream any) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	streamInfo, streamErr := file.Stat()
	pathInfo, pathErr := os.Stat(path)
	return streamErr == nil && pathErr == nil && os.SameFile(streamInfo, pathInfo)
}
