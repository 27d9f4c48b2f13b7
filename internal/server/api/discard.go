package api

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// discardParameter lets a replacement discard writes. It is in the query, which a node of release 0.5 ignores, as it would not a field of the body.
const discardParameter = "discard_writes"

// discardsWrites returns what the meta group is to be told of that parameter. Before it can watch tables it is told nothing, and a call that replaces one must have the parameter.
func (c *call) discardsWrites(replaces bool) (bool, error) {
	query, err := c.query(discardParameter)
	if err != nil {
		return false, err
	}
	discards := query.Get(discardParameter) == "true"
	switch {
	case query.Has(discardParameter) && !discards && query.Get(discardParameter) != "false":
		return false, base.Errorf(base.BadRequest, "%q must be true or false", discardParameter)
	case c.watchesTables():
		return discards, nil
	case replaces && !discards:
		return false, meta.ErrUnwatched()
	}
	return false, nil
}

// finishDiscardsWrites is [call.discardsWrites] for a call that finishes some loads.
func (s *server) finishDiscardsWrites(c *call, loads ...meta.LoadID) (bool, error) {
	if !c.watchesTables() {
		if err := s.refresh(c); err != nil {
			return false, err
		}
	}
	return c.discardsWrites(slices.ContainsFunc(c.view.Loads, func(l meta.HiddenTable) bool { return l.Replace && slices.Contains(loads, l.ID) }))
}

func (c *call) watchesTables() bool { return c.view.ClusterVersion >= meta.WatchesSince }

// settingsOf returns what tells a request from another with the same id. Without the parameter, that is as in release 0.5, so a repeat is known across an upgrade.
func settingsOf(request any, discards bool) []any {
	if discards {
		return []any{request, discardParameter}
	}
	return []any{request}
}
