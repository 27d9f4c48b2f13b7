package base

// RecipeID names what a measured export makes of a table, at any instant and in any format. It is a hash, and is empty for a whole export.
type RecipeID string
