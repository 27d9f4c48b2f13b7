package localcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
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

// portCursor moves on with each search, so that two clusters of one process never meet,
// even while a node of one is down. Other processes start theirs elsewhere.
var portCursor = func() *atomic.Int64 {
	var cursor atomic.Int64
	cursor.Store(rand.Int64N(lastFreePort - firstFreePort))
	return &cursor
}()

// findPorts returns a first port from which every node's port is free just now.
func findPorts(nodes int) (int, error) {
search:
	for range 100 {
		size := int64(portsPerNode * (nodes + spareNodes))
		port := firstFreePort + int((portCursor.Add(size)-size)%(lastFreePort-firstFreePort))
		for i := range nodes + spareNodes {
			if checkFree(nodeAddr(port, i)) != nil {
				continue search
			}
		}
		return port, nil
	}
	return 0, errors.New("found no free ports on the loopback interface")
}
