package base

import "fmt"

// Pending is the code of a [PendingError]. No HTTP error has it, since the answer is 202.
const Pending Code = "pending"

// PendingError says that a change which takes a right away has been made, and stands, but that some nodes could still serve by the old right.
type PendingError struct {
	// WaitingFor has the nodes that must hear of the change, or be given up.
	WaitingFor []NodeID `json:"waiting_for"`
}

func (e *PendingError) Error() string {
	return fmt.Sprintf("the change has been made, but is pending until the nodes %v hear of it: start them, or run 'tidemark nodes give-up' for those that will never run again", e.WaitingFor)
}

// Unwrap gives the error its code.
func (e *PendingError) Unwrap() error { return &Error{Code: Pending, Message: e.Error()} }
