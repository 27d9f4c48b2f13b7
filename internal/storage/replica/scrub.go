package replica

import "github.com/quarrytide/tidemark/internal/storage/raftlog"

// ScrubLog checks all of the log as it is on the disk. It calls pace before each read.
func (h *Host) ScrubLog(pace func(bytes int) error) error {
	found := make(chan []raftlog.Extent, 1)
	if err := h.writer.exclusively(func() { found <- h.Log.Extents() }); err != nil {
		return err
	}
	for _, e := range <-found {
		if err := h.Log.Scrub(e, pace); err != nil {
			return err
		}
	}
	return nil
}
