package folder

const farewellName = "farewell"

// SaveFarewell durably leaves a word for the next process.
func (f *Folder) SaveFarewell(word []byte) error { return f.saveChecked(farewellName, word) }

// Farewell returns what [Folder.SaveFarewell] last saved, or nil if there is none that can be read.
func (f *Folder) Farewell() []byte {
	word, _ := f.readChecked(farewellName)
	return word
}

// DropFarewell only tidies up. A word that stays has been granted already, or has lapsed.
func (f *Folder) DropFarewell() { _ = f.fs.Remove(f.Data(farewellName)) }
