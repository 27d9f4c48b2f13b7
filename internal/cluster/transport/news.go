package transport

// The news is one number, which only grows. It goes ahead of the next frame on each connection between members.
// So whoever gets a frame knows at least the news that its sender knew, whatever the frame is and whoever told the sender.

// Spread raises the news to n.
func (t *Transport) Spread(n uint64) {
	for old := t.news.Load(); old < n && !t.news.CompareAndSwap(old, n); {
		old = t.news.Load()
	}
}

// News returns the highest number that this node has spread or heard.
func (t *Transport) News() uint64 { return t.news.Load() }

// tellNewsLocked queues the news, unless the link has carried it.
func (l *link) tellNewsLocked() {
	if news := l.t.news.Load(); news > l.told && !l.open {
		l.queue.pushFirst(header{kind: kindNews, id: callID(news)}, nil)
		l.told = news
	}
}
