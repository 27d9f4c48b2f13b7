package statemachine

// Applied is a command with the answer that it got at once, which is nil if it had to wait.
type Applied struct {
	Command []byte
	Reply   Reply
}
