package integration_test

import (
	"debug/elf"
	"slices"
	"testing"
)

// A reachable lookup of a method by name, as in text/template, disables the linker's removal of unused
// methods. Every process then keeps about 4 MiB more of the executable resident.
func TestExecutableLooksUpNoMethodByName(t *testing.T) {
	file, err := elf.Open(binaryPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	symbols, err := file.Symbols()
	if err != nil {
		t.Skipf("the executable has no symbols: %v", err)
	}
	if index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "reflect.Value.MethodByName" }); index >= 0 {
		t.Errorf("the executable contains %s; `go build -ldflags=-dumpdep` shows what reaches it", symbols[index].Name)
	}
}
