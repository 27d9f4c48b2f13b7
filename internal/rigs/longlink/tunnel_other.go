//go:build !linux

package longlink

import "errors"

// Attach needs Linux.
func (*Link) Attach(_, _ string) (detach func() error, _ error) { return nil, errors.ErrUnsupported }
