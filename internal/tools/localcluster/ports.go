package localcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	loopback     = "127.0.0.1"
	portsPerNode = 10

	// Free ports are sought below the ephemeral range, where an outgoing connection
	// could take a node's port while the node is down.
	firstFreePort, lastFreePort = 10_000, 27_999
	spareNodes                  = 12 // room left for AddNode; a node beyond these may find its port taken
)

func nodeAddr(port, node int) string {
	return net.JoinHostPort(loopback, strconv.Itoa(port+portsPerNode*node))
}

func checkPorts(port, nodes int) error {
	if nodes < 1 || nodes > math.MaxUint16 || port < 1 || port > math.MaxUint16+1-portsPerNode*nodes {
		return fmt.Errorf("%d nodes of %d ports each do not fit from port %d up", nodes, portsPerNode, port)
	}
	return nil
}

func checkFree(addr string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return l.Close()
}

// reservation keeps other clusters, in this process or any other, from choosing a cluster's ports while its nodes are
// down or yet to start. It binds the UDP ports of the same numbers, which nodes do not use and which go with the process.
type reservation []net.PacketConn

func (r reservation) release() {
	for _, held := range r {
		_ = held.Close() // nothing was written to it
	}
}

// reservePorts reserves the ports of some nodes and of the spare ones, or else none.
func reservePorts(port, nodes int) (r reservation, ok bool) {
	for i := range nodes + spareNodes {
		held, err := net.ListenPacket("udp", nodeAddr(port, i))
		if err != nil {
			r.release()
			return nil, false
		}
		r = append(r, held)
	}
	return r, true
}

// findPorts returns a first port from which every node's port is free, and reserves them.
func findPorts(nodes int) (int, reservation, error) {
search:
	for range 1000 {
		port := firstFreePort + portsPerNode*rand.IntN((lastFreePort-firstFreePort)/portsPerNode) // aligned, so that the ports after a node's are its own too
		r, ok := reservePorts(port, nodes)
		if !ok {
			continue
		}
		for i := range r {
			if checkFree(nodeAddr(port, i)) != nil {
				r.release()
				continue search
			}
		}
		return port, r, nil
	}
	return 0, nil, errors.New("found no free ports on the loopback interface")
}

// SparePorts reserves a dozen ports of the loopback interface for a server that runs beside a cluster.
func SparePorts() (ports []int, release func(), _ error) {
	first, r, err := findPorts(0)
	for i := range r {
		ports = append(ports, first+portsPerNode*i)
	}
	return ports, r.release, err
}
