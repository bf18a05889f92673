package usage

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/kiwave/kvgate/internal/wire"
)

// A state file is a wire.UsageState in gzip, whose checksum and length keep a damaged file from counting calls twice.
const stateFileName = "kvgate-usage-1"

// WriteState writes the content of a state file.
func WriteState(output io.Writer, state *wire.UsageState) error {
	encoded, err := state.MarshalVT()
	if err != nil {
		return err
	}
	writer := gzip.NewWriter(output)
	writer.Name = stateFileName
	_, err = writer.Write(encoded)
	return errors.Join(err, writer.Close())
}

// DecodeState is the inverse of WriteState.
func DecodeState(content []byte) (*wire.UsageState, error) {
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil || reader.Name != stateFileName {
		return nil, errors.New("it is not a state file of 'kvgate usage'")
	}
	state := &wire.UsageState{}
	encoded, err := io.ReadAll(reader)
	if err == nil {
		err = state.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return state, nil
}
