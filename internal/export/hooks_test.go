package export

import "time"

// SetMaxWait shortens how long a client is kept waiting.
func (s *Service) SetMaxWait(d time.Duration) { s.maxWait = d }

// SetReadingPieces shrinks the memory that clients share.
func (s *Service) SetReadingPieces(n int64) { s.reading = newPool(n) }
