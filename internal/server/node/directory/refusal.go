package directory

import (
	"github.com/quarrytide/tidemark/internal/base"
)

// Refuse keeps the node from serving, however current its view is. The reason is never saved.
func (d *Directory) Refuse(why string) { d.refusal.Store(base.Errorf(base.Unavailable, "%s", why)) }

// LiftRefusal undoes [Directory.Refuse].
func (d *Directory) LiftRefusal() { d.refusal.Store(nil) }

// Refusal returns why the node must not serve, or nil.
func (d *Directory) Refusal() *base.Error { return d.refusal.Load() }
