package cli

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/load"
)

func TestLoadTellsKeyColumnsFromTheAPIKey(t *testing.T) {
	for name, c := range map[string]struct {
		flags       loadFlags
		environment string
		wantColumns []string
		wantAPIKey  string
		wantError   bool
	}{
		"no --create":      {flags: loadFlags{key: repeatedFlag{"secret"}}, wantAPIKey: "secret"},
		"--primary-key":    {flags: loadFlags{create: true, key: repeatedFlag{"secret"}, primaryKey: []string{"a"}}, wantColumns: []string{"a"}, wantAPIKey: "secret"},
		"--key repeated":   {flags: loadFlags{create: true, key: repeatedFlag{"a,b", "c"}}, environment: "secret", wantColumns: []string{"a", "b", "c"}},
		"--key for both":   {flags: loadFlags{create: true, key: repeatedFlag{"secret", "a"}}, wantError: true},
		"no columns":       {flags: loadFlags{create: true}, environment: "secret", wantError: true},
		"--create missing": {flags: loadFlags{primaryKey: []string{"a"}}, wantError: true},
	} {
		t.Setenv("TIDEMARK_KEY", c.environment)
		var opts load.Options
		var common clientFlags
		err := c.flags.apply(&opts, &common)
		if (err != nil) != c.wantError || err == nil && (!slices.Equal(opts.CreateKey, c.wantColumns) || common.key != c.wantAPIKey) {
			t.Errorf("%s: columns %q, API key %q, error %v", name, opts.CreateKey, common.key, err)
		}
	}
}
