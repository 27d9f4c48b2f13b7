package client_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// answeringPosts returns a client whose node gives every POST one answer, and notes the last one's body.
func answeringPosts(t *testing.T, status int, answer string, sent *string) *client.Client {
	cluster := fakecluster.New(t, 1)
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.Method != http.MethodPost {
			serve(w, r)
			return
		}
		*sent = string(must.Get(io.ReadAll(r.Body)))
		w.WriteHeader(status)
		must.Get(io.WriteString(w, answer))
	})
	return cluster.Client(t, client.Config{})
}

func TestARotationThatIsPendingStillGivesItsSecret(t *testing.T) {
	fakecluster.Simulate(t, func(t *testing.T) {
		c := answeringPosts(t, http.StatusAccepted, `{"name":"app","key":"tm_new","waiting_for":[2,3]}`, new(string))
		key, err := c.RotateKey(t.Context(), "app", 0)
		must.Equal(t, "the code", client.CodeOf(err), client.Pending)
		must.Equal(t, "the secret", key.Key, "tm_new")
	})
}

func TestAnEmptyListOfTablesIsNotSentAsNone(t *testing.T) {
	fakecluster.Simulate(t, func(t *testing.T) {
		var sent string
		c := answeringPosts(t, http.StatusCreated, `{"name":"app"}`, &sent)
		for want, tables := range map[string][]string{`{"name":"app","role":"writer"}`: nil, `{"name":"app","role":"writer","tables":[]}`: {}} {
			must.Get(c.CreateKey(t.Context(), client.Key{Name: "app", Role: "writer", Tables: tables}))
			must.Equal(t, "the request", sent, want)
		}
	})
}
