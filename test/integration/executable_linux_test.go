package integration

import (
	"debug/elf"
	"slices"
	"testing"
)

// A template looks methods up by name, which disables the linker's removal of unused
// methods. Every process then keeps about 4 MiB more of the executable resident.
func TestExecutableExecutesNoTemplate(t *testing.T) {
	file, err := elf.Open(binaryPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	symbols, err := file.Symbols()
	if err != nil {
		t.Skipf("the executable has no symbols: %v", err)
	}
	if index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "text/template.(*state).evalField" }); index >= 0 {
		t.Errorf("the executable contains %s; `go build -ldflags=-dumpdep` shows what reaches it", symbols[index].Name)
	}
}
