package client

import (
	"context"
	"net/url"
	"strconv"
	"time"
)

// Delivery says which key took which rows of which instant. There is one for each export, from its creation until at least 35 days after its end.
type Delivery struct {
	Export       string    `json:"export"` // its id
	Owner        string    `json:"owner"`  // the key's name
	Table        string    `json:"table"`
	Format       string    `json:"format"`
	SnapshotTS   Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time `json:"snapshot_time,omitzero"`
	Snapshot     string    `json:"snapshot,omitempty"`
	LateSeconds  float64   `json:"late_s,omitzero"` // as in [Snapshot]
	Since        string    `json:"since,omitempty"` // the earlier snapshot, if it took changes

	// Columns and Where are as the request gave them, less any column that is now hidden from the key that asks.
	// Grant is what the key was confined to then, and is shown only to an admin.
	Columns []string    `json:"columns,omitempty"`
	Where   []Condition `json:"where,omitempty"`
	Grant   *Grant      `json:"grant,omitempty"`
	// Rows, Bytes and Checksum are absent unless the export has been measured.
	Rows     *int64 `json:"rows,omitempty"`
	Bytes    *int64 `json:"bytes,omitempty"`
	Checksum string `json:"checksum,omitempty"`

	State     string    `json:"state"`
	Reason    string    `json:"reason,omitempty"`
	CreatedAt time.Time `json:"created_at,omitzero"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	SentBytes int64     `json:"sent_bytes"` // uncompressed, and with repeats
	Verified  bool      `json:"verified"`   // its client has reported a whole, checked copy
	SHA256    string    `json:"sha256,omitempty"`
}

// DeliveryPage is the answer to one request for deliveries.
type DeliveryPage struct {
	Deliveries []Delivery `json:"deliveries"`
	Next       string     `json:"next,omitempty"` // if there may be more
}

// DeliveryFilter chooses deliveries. Each field that is set narrows the list.
type DeliveryFilter struct {
	Owner, Table, Snapshot string
	Latest                 bool // only each partner's last request
	Limit                  int
}

// Deliveries lists the deliveries that the key may see, newest first.
func (c *Client) Deliveries(ctx context.Context, f DeliveryFilter) (all []Delivery, _ error) {
	query := url.Values{"latest": {strconv.FormatBool(f.Latest)}}
	for name, value := range map[string]string{"owner": f.Owner, "table": f.Table, "snapshot": f.Snapshot} {
		if value != "" {
			query.Set(name, value)
		}
	}
	for f.Limit <= 0 || len(all) < f.Limit {
		if f.Limit > 0 {
			query.Set("limit", strconv.Itoa(f.Limit-len(all)))
		}
		page, err := get[DeliveryPage](ctx, c, "/v1/deliveries", query.Encode())
		all = append(all, page.Deliveries...)
		if err != nil || page.Next == "" {
			return all, err
		}
		query.Set("after", page.Next)
	}
	return all, nil
}
