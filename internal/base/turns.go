package base

import "slices"

// InTurns returns items in an order in which their groups take turns. Each group keeps its own order.
func InTurns[Item any, Group comparable](items []Item, groupOf func(Item) Group) []Item {
	var rounds [][]Item
	turns := map[Group]int{}
	for _, item := range items {
		turn := turns[groupOf(item)]
		turns[groupOf(item)]++
		if turn == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[turn] = append(rounds[turn], item)
	}
	return slices.Concat(rounds...)
}
