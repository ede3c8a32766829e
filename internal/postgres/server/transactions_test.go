package server

import (
	"debug/elf"
	"testing"
)

// Any program that is linked dynamically will do.
const linkedProgram = "/bin/sh"

func TestASymbolIsFoundWhereTheLibraryFindsIt(t *testing.T) {
	program, err := elf.Open(linkedProgram)
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	symbols, err := program.DynamicSymbols()
	if err != nil || len(symbols) == 0 {
		t.Fatalf("it has no symbols: %v", err)
	}
	first := map[string]int64{}
	for _, symbol := range symbols {
		if _, seen := first[symbol.Name]; !seen && symbol.Name != "" {
			first[symbol.Name] = int64(symbol.Value)
		}
	}
	for name, want := range first {
		if got, found := dynamicSymbol(program, name); !found || got != want {
			t.Errorf("%s is at %x (found: %v), and not at %x", name, got, found, want)
		}
		start := name[:len(name)-1]
		if _, exists := first[start]; !exists && start != "" {
			if _, found := dynamicSymbol(program, start); found {
				t.Errorf("%s is found, which is only the start of a name", start)
			}
		}
	}
}
