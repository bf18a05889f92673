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

// The image has no C library, and a release runs on any distribution.
func TestExecutableIsStatic(t *testing.T) {
	file, err := elf.Open(binaryPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if libraries, err := file.ImportedLibraries(); err != nil || len(libraries) > 0 {
		t.Errorf("libraries=%q and error=%v, expected none", libraries, err)
	}
	// A static C library loads shared objects to resolve a host or user name.
	symbols, _ := file.Symbols()
	for _, symbol := range symbols {
		if symbol.Name == "getaddrinfo" || symbol.Name == "getpwuid_r" {
			t.Errorf("the executable contains %s; build it with the tags in scripts/build-tags", symbol.Name)
		}
	}
}
