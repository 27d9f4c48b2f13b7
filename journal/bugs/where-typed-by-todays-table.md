# `--where` was read by the table's present columns

**Found by** a model-run tester.

**How it showed.** After a string column had been replaced by a decimal of the same name, `--snapshot monday --where rate=1.5` sent `1.50`, and got no rows. After a column was dropped, an interrupted pull that tested it could not resume.

**Cause.** The command needs a column's type to write a value as JSON, and always asked for the present one.

**Fix.** It asks for the table as it is in the snapshot, and a resumed run keeps the conditions that the first read from the same text. With `--wait` the snapshot may not exist yet, so the conditions are read again afterwards, and a difference fails the run.

Sending the text for the cluster to read would have changed a stored format, and what manifests show.

**Test.** `e2e.TestConditionsAreReadByTheColumnsOfTheirInstant`.

**Cost.** One more parameter, which the nodes of earlier releases ignore.
