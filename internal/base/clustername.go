package base

// A clone, or a cluster that was restored from a backup, takes its original's API keys. So a client tells clusters apart by name.
const (
	// ClusterHeader names the node's cluster in every answer. If a request has it, a node of any other cluster refuses that request.
	ClusterHeader = "Tidemark-Cluster"
	// FormerClustersHeader lists, in such a refusal, the names that the cluster had before it was moved or copied.
	FormerClustersHeader = "Tidemark-Former-Clusters"
	// NoCluster is the name given by a node that has yet to join a cluster, or to find out whether its own has moved.
	NoCluster = "none"
)
