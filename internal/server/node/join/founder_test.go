package join

import (
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestTheFounderIsOneThatTheOthersCanFind(t *testing.T) {
	// Each letter is a node's address and its token. e is an export node.
	for name, c := range map[string]struct {
		joins map[string]string
		want  string
	}{
		"a lone node":                  {map[string]string{"b": ""}, "b"},
		"all name all":                 {map[string]string{"b": "bcd", "c": "bcd", "d": "bcd"}, "b"},
		"each names the others":        {map[string]string{"b": "cd", "c": "bd", "d": "bc"}, "b"},
		"a fourth names the three":     {map[string]string{"a": "bcd", "b": "bcd", "c": "bcd", "d": "bcd"}, "b"},
		"a fourth names itself too":    {map[string]string{"a": "abcd", "b": "bcd", "c": "bcd", "d": "bcd"}, "b"},
		"each names the next":          {map[string]string{"b": "c", "c": "d", "d": "b"}, "b"},
		"a fourth names one of three":  {map[string]string{"a": "d", "b": "bcd", "c": "bcd", "d": "bcd"}, "b"},
		"they form a chain":            {map[string]string{"a": "b", "b": "c", "c": ""}, "c"},
		"one names a seed":             {map[string]string{"a": "d", "d": ""}, "d"},
		"an export node names a store": {map[string]string{"e": "ef", "f": "e"}, "f"},
		"an export node is alone":      {map[string]string{"e": "e"}, ""},
	} {
		answers := identity.Answers{}
		for addr, join := range c.joins {
			answer := identity.Report{Addr: addr, Token: addr, Join: strings.Split(join, "")}
			if addr == "e" {
				answer.Role = meta.ExportNode
			}
			answers[addr] = answer
		}
		must.Equal(t, "the founder when "+name, chooseFounder(answers), c.want)
	}
}

func TestInitIsAnsweredOnlyWithTheOutcomeOfTheFounding(t *testing.T) {
	j := New(t.Context(), Config{})
	answer := make(chan error)
	j.ServeInit(append(statemachine.Encode(nil, &meta.Key{}), 1), func(_ []byte, err error) { answer <- err })
	(<-j.foundings).saved <- syscall.ENOSPC
	must.Equal(t, "the answer", <-answer, error(syscall.ENOSPC))
}
