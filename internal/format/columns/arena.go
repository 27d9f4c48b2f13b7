package columns

// arena hands out parts of one allocation. At a reset, the allocation grows to the total that was taken since the last one.
type arena[T any] struct {
	memory []T
	taken  int
}

func (a *arena[T]) reset() {
	if a.taken > len(a.memory) {
		a.memory = make([]T, a.taken+a.taken/4)
	}
	a.taken = 0
}

// take returns n elements of any value, which last until the next reset.
func (a *arena[T]) take(n int) []T {
	a.taken += n
	if a.taken > len(a.memory) {
		return make([]T, n)
	}
	return a.memory[a.taken-n : a.taken : a.taken]
}
