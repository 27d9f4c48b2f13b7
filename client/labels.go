package client

import (
	"context"
	"net/http"
)

// TableLabel is a short text that a table keeps until it is replaced or deleted. The command load says there which copy the rows are of.
type TableLabel struct {
	Label string `json:"label"`
	// Was, in a request, is the label that the table must have.
	Was string `json:"was,omitempty"`
}

// Label returns a table's label, which is empty at first. It fails with [BadRequest] or [NotFound] before cluster version 7.
func (c *Client) Label(ctx context.Context, table string) (string, error) {
	answer, err := get[struct{ Label *string }](ctx, c, tablePath(table)+"/label", "") // an answer with only zero values would pass for a proxy's
	if err != nil {
		return "", err
	}
	return *answer.Label, nil
}

// SetLabel changes a table's label. It fails with [ConditionFailed] unless that is one of the two.
func (c *Client) SetLabel(ctx context.Context, table, was, label string) error {
	return c.send(ctx, call{method: http.MethodPut, path: tablePath(table) + "/label"}, TableLabel{Label: label, Was: was})
}
