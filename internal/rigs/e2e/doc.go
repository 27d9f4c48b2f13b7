// Package e2e tests Tidemark as its users meet it: the built binary, real node processes, and sockets.
package e2e
