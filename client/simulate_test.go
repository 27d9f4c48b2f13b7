package client

// The decoder has a channel, which would be of no use outside the simulation that happened to make it.
func init() { decoder() }
