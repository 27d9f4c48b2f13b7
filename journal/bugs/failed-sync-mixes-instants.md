# The manual's sync mixed two instants

**Found by** a model-run tester.

**How it showed.** An export ended during `rclone sync`. The folder then had all of last night's parts and some of tonight's, and read as one table with many keys twice.

**Cause.** The recipe synced into the folder that readers use. The manual said that different names prevent a mixture, but they are what allows one.

**Fix.** The recipe copies each export into a new folder, verifies that, and then turns a link to it. Deleting first would leave a part of a table instead.

**Test.** `e2e.TestTheRecipesForParquetPartsWork` runs the manual's text, with a tool that stops halfway.

**Cost.** Readers use a link, and the recipe needs the public key.
