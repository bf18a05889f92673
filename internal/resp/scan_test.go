package resp

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"testing"
)

func TestCursorAtShardBoundaryIsValidOnAnotherSidecar(t *testing.T) {
	var issuer, other cursorTable
	boundary := binary.BigEndian.AppendUint64(nil, 0x5555555555555556)
	decode := func(table *cursorTable, cursor int64) []byte {
		return table.decodeKeyCursor(strconv.AppendInt(nil, cursor, 10))
	}
	rounded := decode(&other, issuer.encodeKeyCursor(encodeHashPosition(0), boundary))
	if expected := binary.BigEndian.AppendUint64(nil, 0x5555555555555000); !bytes.Equal(rounded, expected) {
		t.Fatalf("position=%x, expected %x", rounded, expected)
	}
	if position := decode(&issuer, issuer.encodeKeyCursor(rounded, boundary)); !bytes.Equal(position, boundary) {
		t.Errorf("position=%x after a call from %x, expected it to advance to %x", position, rounded, boundary)
	}
}
