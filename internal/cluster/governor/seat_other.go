//go:build !linux

package governor

import "os"

// FindSeat takes the nodes on one host to share its disk and its cores, since this system does not say which they have.
func FindSeat(string) Seat {
	name, _ := os.Hostname() // without it the seat is not known
	return Seat{Machine: name, Cores: []byte{1}}
}
