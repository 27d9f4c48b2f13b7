package cli

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/tools/load"
)

func TestLoadTellsKeyColumnsFromTheAPIKey(t *testing.T) {
	const secret = "tm_ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for _, c := range []struct {
		flags       loadFlags
		wantColumns []string
		wantAPIKey  string
	}{
		{loadFlags{key: repeatedFlag{"any"}}, nil, "any"},
		{loadFlags{create: true, key: repeatedFlag{"a,b", "tm_id"}}, []string{"a", "b", "tm_id"}, ""},
		{loadFlags{create: true, key: repeatedFlag{"a", secret, "b"}}, []string{"a", "b"}, secret},
	} {
		var opts load.Options
		var common clientFlags
		if err := c.flags.apply(&opts, &common); err != nil || !slices.Equal(opts.CreateKey, c.wantColumns) || common.key != c.wantAPIKey {
			t.Errorf("--key %q: columns %q, API key %q, error %v", c.flags.key, opts.CreateKey, common.key, err)
		}
	}
	noColumns := loadFlags{create: true, key: repeatedFlag{secret}}
	if noColumns.apply(new(load.Options), new(clientFlags)) == nil {
		t.Error("--create was accepted without columns")
	}
}
