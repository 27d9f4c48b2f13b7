package machines

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// sharedTables has a weak pointer to each table that some range uses, under the hash of its definition.
// A wide table takes megabytes, and a node may have thousands of its ranges.
var sharedTables sync.Map

func shareTable(definition schema.Definition, changes ...schema.Change) (*ranges.Table, error) {
	hash := sha256.Sum256(statemachine.Encode(nil, &ranges.State{Table: definition, Changes: changes}))
	if known, ok := sharedTables.Load(hash); ok {
		if table := known.(weak.Pointer[ranges.Table]).Value(); table != nil {
			return table, nil
		}
	}
	table, err := ranges.NewTable(definition, changes...)
	if err != nil {
		return nil, err
	}
	pointer := weak.Make(table)
	sharedTables.Store(hash, pointer)
	runtime.AddCleanup(table, func(p weak.Pointer[ranges.Table]) { sharedTables.CompareAndDelete(hash, p) }, pointer)
	return table, nil
}
