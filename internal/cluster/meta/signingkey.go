package meta

// adoptSigningKey gives the cluster the key that signs its manifests, unless it has one. The first stands, since partners may hold its public half.
func (m *Machine) adoptSigningKey(seed []byte) {
	if len(m.Catalog.SigningKey) == 0 {
		m.Catalog.SigningKey = seed
		m.changed()
	}
}
