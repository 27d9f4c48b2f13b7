package ledger

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Shape names the columns that follow a table's id, revision, balance and tenant.
type Shape string

// These shapes may be profiled and tuned on.
const (
	Accounts Shape = "ledger"  // a few short columns, and a memo of any width
	Tickets  Shape = "tickets" // UUIDs and JSON as strings, prose, and twelve sparse columns
	Events   Shape = "events"  // the types uuid, json and date
)

// These shapes are only for reporting. They show what a gain is worth on tables that it was not made for, so nothing is profiled or tuned on them.
const (
	Orders   Shape = "orders"   // names, addresses, amounts, and a list in JSON as a string
	Features Shape = "features" // 240 columns, mostly numbers, many of them sparse
	Articles Shape = "articles" // kilobytes of prose, of very uneven length
)

// column makes up one column's cells.
type column struct {
	schema.Column
	value         value
	filledPercent uint64 // of a nullable column's cells
	hidden        bool
	byRevision    []string // if set, a row's revisions take these words in turn, in place of a value
}

func typed(name string, t schema.Type, v value) column {
	return column{Column: schema.Column{Name: name, Type: t}, value: v}
}

func text(name string, v value) column { return typed(name, schema.String, v) }
func moment(name string) column        { return typed(name, schema.Timestamp, appendTime) }
func flag(name string) column          { return typed(name, schema.Bool, oneOf("false", "true")) }

func count(name string, most uint64) column { return typed(name, schema.Int64, number(most)) }
func money(name string) column              { return typed(name, schema.Decimal, appendAmount) }

func (c column) filled(percent uint64) column {
	c.Nullable, c.filledPercent = true, percent
	return c
}

// columns returns nil for an unknown shape. Only the ledger has a memo, whose length may be set later.
func (s Shape) columns(memoLen *int) []column {
	switch s {
	case Accounts:
		return []column{
			text("currency", anyOf("USD", "EUR", "GBP", "JPY", "CHF")), text("status", anyOf("active", "active", "active", "frozen", "closed")),
			moment("updated_at"), text("reference", appendUUID),
			text("memo", func(dst []byte, r *random) []byte { return appendText(dst, r, *memoLen) }),
		}
	case Tickets:
		return ticketColumns()
	case Events:
		return eventColumns()
	case Orders:
		return orderColumns()
	case Features:
		return featureColumns()
	case Articles:
		return articleColumns()
	case Tasks:
		return taskColumns()
	}
	return nil
}

func ticketColumns() []column {
	lang := newLanguage(1)
	columns := []column{
		text("ticket", appendUUID), text("requester", recurring(2_000_000, appendUUID)), text("assignee", recurring(800, appendUUID)).filled(85),
		moment("opened_at"), text("status", oneOf("closed", "solved", "open", "pending", "on hold")),
		text("subject", lang.words(3, 6)), text("body", lang.prose(160)),
		text("context", object(
			member("channel", quoted(oneOf("email", "web", "chat", "phone"))), member("app", quoted(join(number(12), literal("."), number(40)))), member("retries", number(6)),
		)),
	}
	for i := range uint64(12) {
		name := fmt.Sprint("f", i+1)
		kinds := []column{text(name, lang.words(1, 2)), count(name, 100_000), flag(name), moment(name)}
		columns = append(columns, kinds[i%4].filled(2+2*i))
	}
	return columns
}

func eventColumns() []column {
	lang := newLanguage(2)
	path := join(literal("/"), recurring(40, lang.word), literal("/"), lang.word, literal("-"), number(1_000_000))
	return []column{
		typed("event", schema.UUID, appendUUID), typed("visitor", schema.UUID, recurring(5_000_000, appendUUID)),
		typed("day", schema.Date, appendDate), moment("at"), text("kind", recurring(60, join(lang.word, literal("."), lang.word))),
		text("url", join(literal("https://"), recurring(30, lang.word), literal(".example"), path)),
		text("trace", hexadecimal(32)).filled(60), typed("seconds", schema.Float64, fraction(1000)),
		typed("properties", schema.JSON, either(
			object(member("from", quoted(path)), member("scroll", fraction(100)), member("screen", object(member("w", oneOf("1920", "390")), member("h", oneOf("1080", "844"))))),
			object(member("query", quoted(lang.words(1, 4))), member("results", number(5000)), member("filters", list(3, quoted(recurring(50, lang.word))))),
			object(member("error", quoted(lang.prose(60))), member("code", oneOf("500", "404", "429")), member("fatal", oneOf("false", "true"))),
		)),
	}
}

func orderColumns() []column {
	lang := newLanguage(3)
	address := join(number(2000), literal(" "), lang.name, literal(" "), oneOf("St", "Ave", "Rd"), literal("\n"), recurring(3000, lang.name), literal(", "), digits(5))
	return []column{
		text("number", join(literal("SO-"), digits(4), literal("-"), digits(7))), text("customer", join(recurring(4000, lang.name), literal(" "), lang.name)),
		text("email", join(lang.word, number(1000), literal("@"), recurring(500, lang.word), literal(".example"))),
		text("phone", join(literal("+"), number(99), literal(" "), digits(9))).filled(55), text("ship_to", address), text("bill_to", address).filled(20),
		moment("placed_at"), moment("shipped_at").filled(80), money("subtotal"), money("tax"), money("discount").filled(15), flag("gift"),
		text("payment", join(literal("pay_"), hexadecimal(24))), text("note", lang.prose(80)).filled(10),
		text("items", list(5, object(
			member("sku", quoted(recurring(80_000, hexadecimal(8)))), member("title", quoted(lang.words(2, 4))), member("quantity", number(12)), member("price", appendAmount),
		))),
	}
}

func featureColumns() (columns []column) {
	lang, r := newLanguage(4), random(4)
	for i := range 240 {
		name := fmt.Sprintf("x%03d", i)
		kinds := []column{
			typed(name, schema.Float64, fraction(1e4)), typed(name, schema.Float64, fraction(1e15)), count(name, 10<<r.below(30)),
			count(name, 20), flag(name), money(name), text(name, recurring(3+r.below(200), lang.word)),
		}
		c := kinds[r.below(uint64(len(kinds)))]
		if r.below(3) > 0 {
			c = c.filled(1 + r.skewed(90))
		}
		columns = append(columns, c)
	}
	return columns
}

func articleColumns() []column {
	lang := newLanguage(5)
	return []column{
		text("author", recurring(50_000, appendUUID)), moment("published_at").filled(90), text("title", lang.words(4, 12)),
		text("tags", list(6, quoted(recurring(2000, lang.word)))), count("views", 10_000_000), text("summary", lang.prose(250)).filled(70), text("body", lang.prose(4000)),
	}
}
