package damage

import (
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/server/folder"
)

var errForked = fmt.Errorf("%w: a range has gone on without writes that this node has", folder.ErrDamaged)

// NoteFork is [replica.Config.Forked]. The node's other replicas serve on until the cluster can spare them. It then rejoins empty, and keeps its data.
func (h *Handler) NoteFork() {
	if h.forked.Swap(true) {
		return
	}
	go func() {
		if err := h.cfg.Folder.Preserve(); err != nil {
			h.cfg.Logger.Warn("could not record that this node's data must be kept", "error", err)
		}
		if _, err := h.retire(h.life, errForked, h.AskToRetire); err == nil {
			h.Fail(errors.Join(errForked, h.cfg.Folder.Preserve()))
		}
	}()
}
