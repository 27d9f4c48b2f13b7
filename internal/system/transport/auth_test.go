package transport

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestNodesAtNeighbouringStepsOfAChangeOfSecretHearEachOther(t *testing.T) {
	old, next := testSecret, []byte("the next secret")
	steps := []Config{{Secret: old}, {Secret: old, OtherSecret: next}, {Secret: next, OtherSecret: old}, {Secret: next}}
	for i, caller := range steps {
		for j, callee := range steps {
			err := startWith(t, caller).echo(startWith(t, callee).addr, "")
			if want := max(i-j, j-i) <= 1; (err == nil) != want {
				t.Errorf("a call from step %d to step %d: %v", i, j, err)
			}
		}
	}
	must.Equal(t, "ids differ", SecretID(old) != SecretID(next), true)
}
