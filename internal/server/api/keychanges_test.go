package api

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestAPendingChangeToAKeySaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.cluster.set(func() { n.cluster.failure = &base.PendingError{WaitingFor: []base.NodeID{2, 3}} })
	changed := string(n.do("PATCH", "/v1/keys/acme", `{"grants":[]}`).want(202).body)
	rotated := string(n.do("POST", "/v1/keys/acme/rotate", `{}`).want(202).body)
	if !strings.Contains(changed, `"waiting_for":[2,3]`) || !strings.Contains(rotated, `"waiting_for":[2,3]`) || !strings.Contains(rotated, `"key":"tm_`) {
		t.Errorf("got %s and %s", changed, rotated)
	}
}
