package node

// startPace has the stages of the live path share one beat while the node waits for cores.
func (n *node) startPace() {
	combiner := n.transport.Combiner()
	go func() {
		alarm := n.Cores.NewAlarm()
		defer alarm.Close()
		combiner.Beat(n.life, alarm.Sleep)
	}()
	if n.FixedPace != 0 {
		combiner.SetPace(n.FixedPace)
		return
	}
	go func() {
		alarm := n.Cores.NewAlarm()
		defer alarm.Close()
		combiner.Steer(n.life, alarm.Sleep, func() uint64 { return n.transport.Stats().FramesSent })
	}()
}
