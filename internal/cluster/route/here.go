package route

import "github.com/quarrytide/tidemark/internal/base"

// ReadHere reads a row without waiting, if this node seems to lead its range. If it reports true, it calls done once. That must not block.
func (r *Router) ReadHere(key base.Key, done func(Reading, error)) bool {
	rep := r.host.Holding(key)
	if rep == nil || !rep.Leads() {
		return false
	}
	r.serveRead(rep, key, done)
	return true
}
