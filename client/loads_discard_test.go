package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAReplacementThatAnEarlierReleaseHasBegunDoesNotPassForProtected(t *testing.T) {
	const load = `{"id":"t~1","table":"t","replace":true,"lease_s":60,"nodes":1}`
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(base.TimeHeader, base.Time(time.Hour).Header())
		w.Header().Set("Content-Type", "application/json")
		switch r.URL.Path {
		case "/v1/loads":
			_, _ = w.Write([]byte(load))
		case "/v1/keys":
			_, _ = w.Write([]byte(`{"keys":[]}`))
		case "/v1/restores":
			_, _ = w.Write([]byte(`{"id":"r","loads":[{"load":` + load + `}]}`))
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer node.Close()
	c := must.Get(New(Config{URLs: []string{node.URL}, Key: "tm_key"}))
	defer c.Close()
	for discard, want := range map[bool]Code{false: TableWritten, true: ""} {
		_, err := c.BeginLoad(t.Context(), LoadRequest{Table: "t", Replace: true, DiscardWrites: discard})
		must.Equal(t, "a load", CodeOf(err), want)
		_, err = c.BeginRestore(t.Context(), RestoreRequest{ID: "r", Replace: true, DiscardWrites: discard})
		must.Equal(t, "a restore", CodeOf(err), want)
	}
}
