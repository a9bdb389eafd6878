# A client stayed on a node without the store when its other node had no peers

Found by the simulation, in 10 of 4,000 seeds, once each lasting fault got a new client. Before that, the workload stopped when those faults began, so few requests met them. No script.

**How it showed.** A client had two addresses. One node had lost the store, and the other only its peers, so it could serve through the inbox. The client's writes timed out on the first for ever.

**Cause.** Both nodes advise `Leave`, and a client moves only to a node that does not.

**Fix.** A node without the store closes the connections of movable clients that are still there at its next advice, 3 s later. A client then takes its next address, and stays
if that node serves it. The client's code is unchanged, so released clients do the same.

**Not chosen.** A second kind of advice, which released clients cannot decode. Answering `Stay` to probes while cut off, which would move clients between two such nodes for ever.

**Test.** `clients_leave_a_node_without_the_store_for_one_without_peers`, and the fixed seeds.

**Cost.** While the store fails for all nodes, each active client with several addresses reconnects every 3 s and resends its unanswered requests. It already opened up to four connections in that time.
