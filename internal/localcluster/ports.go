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
	firstFreePort, lastFreePort = 10_000, 19_999
	spareNodes                  = 4 // room left for AddNode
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

// findPorts returns a first port from which every node's port is free just now.
func findPorts(nodes int) (int, error) {
search:
	for range 100 {
		port := firstFreePort + rand.IntN(lastFreePort-firstFreePort)
		for i := range nodes + spareNodes {
			if checkFree(nodeAddr(port, i)) != nil {
				continue search
			}
		}
		return port, nil
	}
	return 0, errors.New("found no free ports on the loopback interface")
}
