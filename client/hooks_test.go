package client

import (
	"time"

	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// AgeDoubt makes a commit whose outcome is unknown seem to have been first sent so long ago. A simulation does not reach that clock.
func (c *Client) AgeDoubt(idempotencyKey string, age time.Duration) {
	d := c.doubts.newer[idempotencyKey]
	d.firstAt = boottime.Now() - age
	c.doubts.newer[idempotencyKey] = d
}
