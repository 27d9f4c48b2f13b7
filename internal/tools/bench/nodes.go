package bench

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// The roles of a night's processes.
const (
	storageRole = "storage"
	exportRole  = "export"
	loadRole    = "load"
	partnerRole = "partners"
	// bothRole is that of a worker that sends live load and also runs partners.
	bothRole = "load and partners"
)

// roleOf returns a node's role. A node that names none is a storage node.
func roleOf(n client.Node) string { return cmp.Or(n.Role, storageRole) }

// liveURLs returns the URLs to give the client of the live load, and those of all storage nodes.
func liveURLs(given []string, nodes []client.Node) (live, storage []string, err error) {
	live = slices.Clone(given)
	for _, n := range nodes {
		if roleOf(n) == exportRole {
			live = slices.DeleteFunc(live, func(url string) bool { return strings.TrimRight(url, "/") == n.URL })
		} else if mayHaveKey(given, n) {
			storage = append(storage, n.URL)
		}
	}
	if len(live) == 0 {
		live = storage
	}
	if len(live) == 0 {
		return nil, nil, errors.New("the cluster names no storage node that the live load can use")
	}
	if len(storage) == 0 {
		storage = live
	}
	return live, storage, nil
}

// mayHaveKey reports whether the API key may be sent to a node that the cluster mentions.
// As in the client, the key goes over plain HTTP only if the user's own URLs do.
func mayHaveKey(given []string, n client.Node) bool {
	plain := func(url string) bool { return strings.HasPrefix(url, "http://") }
	return strings.HasPrefix(n.URL, "https://") || plain(n.URL) && slices.ContainsFunc(given, plain)
}
