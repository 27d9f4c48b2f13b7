package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
)

// upkeepLines returns those of the lines on zones, repair, versions, secrets and certificates that have something to say.
func upkeepLines(status client.Status) [][]string {
	return slices.DeleteFunc([][]string{
		{"Zones", describeZones(status.Nodes)},
		{"Repair", describeRepair(status.Repair)},
		{"Cluster version", describeVersion(status)},
		{"Secrets", describeSecrets(status.Nodes)},
		{"Certificates", describeCertificates(status.Nodes)},
	}, func(line []string) bool { return line[1] == "" })
}

// nodesBy groups the nodes' ids by a text. It leaves out those for which that is empty.
func nodesBy(nodes []client.Node, text func(client.Node) string) map[string][]uint32 {
	groups := map[string][]uint32{}
	for _, n := range nodes {
		groups[text(n)] = append(groups[text(n)], n.ID)
	}
	delete(groups, "")
	return groups
}

func describeZones(nodes []client.Node) string {
	zone := func(n client.Node) string { return n.Zone }
	all, up := nodesBy(nodes, zone), nodesBy(slices.DeleteFunc(slices.Clone(nodes), func(n client.Node) bool { return n.State == "down" }), zone)
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		parts = append(parts, fmt.Sprintf("%s has %d of %d nodes up", name, len(up[name]), len(all[name])))
	}
	return strings.Join(parts, "; ")
}

func describeRepair(r client.Repair) string {
	text := fmt.Sprintf("%d replicas to copy, with %s", r.Replicas, display.Size(r.Bytes))
	switch {
	case r.Replicas == 0:
		return ""
	case r.SecondsLeft == 0:
		return text + "; none has been finished lately"
	}
	return fmt.Sprintf("%s; about %v to go, at %s/s", text, display.Seconds(r.SecondsLeft), display.Size(r.BytesPerSecond))
}

func describeVersion(status client.Status) string {
	upgraded := len(slices.DeleteFunc(slices.Clone(status.Nodes), func(n client.Node) bool { return n.ReleaseVersion <= status.ClusterVersion }))
	switch upgraded {
	case 0:
		return strconv.Itoa(status.ClusterVersion)
	case len(status.Nodes):
		return fmt.Sprintf("%d; every node runs a later release, which 'tidemark upgrade finish' turns on", status.ClusterVersion)
	}
	return fmt.Sprintf("%d; %d of %d nodes run a later release", status.ClusterVersion, upgraded, len(status.Nodes))
}

func describeSecrets(nodes []client.Node) string {
	if !slices.ContainsFunc(nodes, func(n client.Node) bool { return n.AcceptedSecretID != "" }) {
		return ""
	}
	groups := nodesBy(nodes, func(n client.Node) string {
		if n.AcceptedSecretID == "" {
			return n.SecretID
		}
		return n.SecretID + ", and also accepting " + n.AcceptedSecretID + ","
	})
	var parts []string
	for _, secrets := range slices.Sorted(maps.Keys(groups)) {
		if len(groups[secrets]) == len(nodes) {
			return secrets + " on every node"
		}
		parts = append(parts, secrets+" on "+nameNodes(groups[secrets]))
	}
	return strings.Join(parts, "; ")
}

func describeCertificates(nodes []client.Node) string {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n client.Node) bool { return n.CertificateExpiresAt.IsZero() })
	if len(nodes) == 0 {
		return ""
	}
	first := slices.MinFunc(nodes, func(a, b client.Node) int { return a.CertificateExpiresAt.Compare(b.CertificateExpiresAt) })
	return fmt.Sprintf("node %d's is the first to expire, at %s", first.ID, first.CertificateExpiresAt.Format(time.RFC3339))
}
