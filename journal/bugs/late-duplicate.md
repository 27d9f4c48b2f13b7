# A duplicate that was dated across a freeze could apply again

**Found by** a model's reading of the code.

**How it would show.** A cluster's machines are frozen with their clocks for an hour, so its time stands still while a client counts on. The client's next commit is dated an hour ahead, and a proxy holds it.
A retry with a corrected date commits. If the first copy arrives just an hour later, it is fresh, and the outcome has been dropped.

**Cause.** A client counted on from its last reading of the cluster's time, however old that was.

**Fix.** A client counts on for at most 10 minutes, and then asks again. The Go client does so, and the manual tells others to. No commit that follows a reading is earlier than that reading, so no date is then more than 10 minutes past its transaction's outcome, which is kept for 12.
Keeping outcomes for good would cost a record for every transaction. Dates that only a node can make would break every released client.

**Cost.** A Go client that has not been told the time for 10 minutes needs one more round trip for its next commit.

**What no rule can tell.** A copy with a false date, held until that date comes, is byte for byte a new request. So is a creation that has neither an id nor a date. The promise is for requests with an id and a true date, and neither of these has both.

**Test.** `client.TestNoDateIsLaterThanAnOutcomeIsSureToBeKept`.
