package client

import (
	"encoding/json"
	"net/http"

	"github.com/quarrytide/tidemark/internal/base"
)

// Pending is the code of a [PendingError].
const Pending = base.Pending

// PendingError says that a deletion, or another change that takes a right away, has been made but is not complete:
// a range lacks its majority, and nodes that are out of reach could still serve by the old right.
// A call waits for that to end, and returns this error only once [Config.RetryFor] has passed, or its context has ended.
type PendingError = base.PendingError

// pendingAnswer returns the failure that a 2xx stands for if it says that its change is pending, and otherwise nil.
func pendingAnswer(n *node, resp *http.Response, body []byte) *failure {
	if resp.StatusCode != http.StatusAccepted {
		return nil
	}
	var pending PendingError
	if json.Unmarshal(body, &pending) != nil || len(pending.WaitingFor) == 0 {
		return nil
	}
	n.noteAnswer()
	return &failure{err: &pending, code: Pending, transient: true}
}
