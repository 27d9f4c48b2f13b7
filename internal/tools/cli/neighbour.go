package cli

import (
	"net"
	"net/url"
	"slices"

	"github.com/quarrytide/tidemark/internal/system/host"
)

// giveWayOnLoopback keeps a partner's decoding from holding up the live requests of a cluster on its own machine.
func giveWayOnLoopback(urls []string) {
	local := func(text string) bool {
		u, err := url.Parse(text)
		return err == nil && (u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback())
	}
	if slices.ContainsFunc(urls, local) {
		host.GiveWay(true)
	}
}
