package tidewatch

// Status reports the replica's position, state hash and peers, and what needs a person's attention.
func (db *DB) Status() (Status, error) {
	s, err := db.node.Load().Status()
	if err != nil {
		return Status{}, db.wrap(err)
	}
	told := db.conditions.get()
	s.Metered, s.BatteryLow = told.metered, told.batteryLow
	var names nameSlots
	names.add(s.Key, &s.Name)
	for i := range s.Peers {
		names.add(s.Peers[i].Key, &s.Peers[i].Name)
	}
	for i := range s.Writers {
		names.add(s.Writers[i].Key, &s.Writers[i].Name)
	}
	for i := range s.Alerts {
		a := &s.Alerts[i]
		names.add(a.Key, &a.Name)
		names.add(a.EnrolledBy, &a.EnrolledByName)
	}
	names.fill(db.life, db)
	return s, nil
}

// Metrics reports the replica's counters and gauges.
func (db *DB) Metrics() []Metric { return db.node.Load().Metrics() }
