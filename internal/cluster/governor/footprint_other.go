//go:build !linux

package governor

import "os"

// FindFootprint takes the nodes on one host to share its disk and its cores, since this system does not say which they have.
func FindFootprint(string) Footprint {
	name, _ := os.Hostname() // without it the footprint is not known
	return Footprint{Machine: name, Cores: []byte{1}}
}
