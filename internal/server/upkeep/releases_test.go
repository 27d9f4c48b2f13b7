package upkeep

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Release 0.5 and earlier ones name no release, and would take an empty answer for that of a node with no replicas.
func TestARecoveryTakesNothingFromOrToAnotherRelease(t *testing.T) {
	links := must.Get(transport.New(transport.Config{Addr: "db1:1", Secret: make([]byte, 32)}))
	defer links.Close()
	k, own := Keeper{Config: Config{Transport: links}}, links.Release()
	ask := func(release base.Version) ([]byte, error) {
		return k.ServeRecovery(t.Context(), statemachine.Encode(nil, &recovery.Question{Examine: []base.Span{base.TableSpan(1)}, Release: release}))
	}
	_, err := ask(0)
	must.Equal(t, "the refusal of an asker that names no release", base.CodeOf(err), base.InUse)
	for _, other := range []base.Version{own - 1, own + 1} {
		must.Equal(t, "the answer to another release", must.Get(ask(other)), statemachine.Encode(nil, &recovery.Answer{Release: own}))
	}
	must.Equal(t, "whether an answer that names no release is refused", recovery.RefuseOtherRelease(own, 0, "node 2") != nil, true)
}
