package heartbeat

import (
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// Remember has the catalog list the node's addresses, and keeps on disk what it will need to find the time after a restart.
func (s *Sender) Remember(view *meta.View) error {
	id, self, boot := s.cfg.Folder.Identity(), s.cfg.Self(), s.cfg.Clock.Boot()
	if me := view.Node(id.Node); me != nil && (me.Addr != self.Addr || me.URL != self.URL || me.PublicURL != self.PublicURL || me.Zone != self.Zone) {
		self.Moves = max(me.Moves, s.cfg.Peers.Moves())
		if _, err := s.cfg.Catalog.Ask(s.life, &control.Request{Command: &meta.Command{Join: &self}}); err != nil {
			return err
		}
	}
	drift := boot.Began.Sub(id.Boot.Began).Abs()
	if boot.ID == id.Boot.ID && boot.Era == id.Boot.Era && drift < time.Second/2 {
		return nil
	}
	return s.cfg.Folder.Update(func(id *folder.Identity) { id.Boot = boot })
}
