package fakecluster

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

var statuses = map[base.Code]int{
	base.BadRequest: http.StatusBadRequest, base.Unauthorized: http.StatusUnauthorized, base.Forbidden: http.StatusForbidden,
	base.TableNotFound: http.StatusNotFound, base.ExportNotFound: http.StatusNotFound, base.NotFound: http.StatusNotFound,
	base.ConditionFailed: http.StatusConflict, base.Overflow: http.StatusConflict, base.Conflict: http.StatusConflict,
	base.SnapshotExpired: http.StatusGone, base.Busy: http.StatusTooManyRequests, base.TooLarge: http.StatusRequestEntityTooLarge,
	base.Unavailable: http.StatusServiceUnavailable, base.OutcomeUnknown: http.StatusGatewayTimeout,
}

// Refuse answers with an error, as a node does.
func Refuse(w http.ResponseWriter, err *base.Error) {
	w.Header().Set("Tidemark-Error", string(err.Code))
	w.WriteHeader(statuses[err.Code])
	_ = json.NewEncoder(w).Encode(map[string]any{"error": err}) // the client may have gone
}

// IsDownload reports whether r asks for an export's bytes.
func IsDownload(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/download/") }

// Hang says nothing until the client gives up, like a paused node.
func Hang(r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // only then does the server notice a closed connection
	<-r.Context().Done()
	panic(http.ErrAbortHandler)
}

// LoseAnswer does what r asks, and breaks the connection instead of answering.
func LoseAnswer(r *http.Request, serve http.HandlerFunc) {
	serve(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// CutAfter returns a writer that breaks the connection once it has sent limit bytes of body.
func CutAfter(w http.ResponseWriter, limit int) http.ResponseWriter { return &cutWriter{w, limit} }

type cutWriter struct {
	http.ResponseWriter
	left int
}

func (w *cutWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	w.left -= n
	if n < len(p) {
		w.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

// Pieces returns the NDJSON of a table, cut into pieces of about pieceBytes.
func Pieces(seed uint64, count, pieceBytes int) [][]byte {
	random := rand.New(rand.NewPCG(seed, 0))
	pieces := make([][]byte, count)
	id := 0
	for i := range pieces {
		for ; len(pieces[i]) < pieceBytes; id++ {
			pieces[i] = fmt.Appendf(pieces[i], "{\"id\":%d,\"memo\":\"payment for invoice %x\"}\n", id, random.Uint64())
		}
	}
	return pieces
}
