# A second `Collectives(ring)` was given the first one's answers

**Refused now.** Found by a tester of the core.

**How it showed.** Two helpers each wrapped the ring. The second's sum was the first's, and its save was confirmed without being written. No fault was needed.

**Cause.** The number of the next call lives in the object, and the answers live in the ring. The second object also published an empty log of the set-up.

**Fix.** A second one raises where it is made, and says what to do. To hand out the first again, the ring would have to own it. That cycle would keep a dropped
ring, and its name, until a collection, and the two could not have different timeouts.

**Test.** `test_a_ring_refuses_a_second_collectives`.

**Cost.** A script that made a new one in every step used to pass, and must now keep one.

**Attack.** By reading: no wrapper, example or document makes two for one ring, and `attach` refuses as the constructor does.
