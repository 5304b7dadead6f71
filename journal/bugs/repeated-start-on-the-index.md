# The index could report a repeated start vertex as missing twice

**Found by** an independent tester (model), by reading. It needs a traversal that names one start vertex twice, while another thread adds that vertex to the index or removes it.

**Cause.** A reader pins the parts, but not the dictionary. The two look-ups of a vertex that the pinned state lacks could therefore give two ids.

**Fix.** The start vertices are made distinct before they are looked up.

**Test.** `StepSequenceTest.repeatedStartIsOneVertexEvenIfAnotherThreadCreatesItMeanwhile`.
