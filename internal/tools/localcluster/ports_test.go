package localcluster

import "testing"

// Without reservations, forty clusters of seven nodes would nearly always share a port.
func TestClustersWhoseNodesAreDownShareNoPort(t *testing.T) {
	const nodes = 3
	taken := map[string]bool{}
	for range 40 {
		port, reserved, err := findPorts(nodes)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(reserved.release)
		for i := range nodes + spareNodes {
			addr := nodeAddr(port, i)
			if taken[addr] {
				t.Fatalf("%s went to two clusters", addr)
			}
			taken[addr] = true
		}
	}
}
