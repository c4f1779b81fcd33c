# `init` accepted nodes that advertised one address

**How it showed.** Three nodes were started with the same `--advertise`, as when a unit file is copied. `init` reported success, and no write was ever taken.

**The cause.** `init` lists the nodes by the address that they advertise, so the last to answer replaced the others. It founded a cluster of one, perhaps with the life of
one disk at the address of another. Nodes that had swapped addresses were founded too. A seat's address cannot be changed afterwards.

**The fix.** `init` refuses if two different disks answer at one address or advertise it. Nothing has been promised by then, so it can be run again.

**The test.** `founding::init_refuses_nodes_that_advertise_each_other_s_addresses_until_that_is_put_right`.

**The cost.** At first it refused a balancer's address that was named twice, since two nodes answered there. Now each address is asked once.
Test: `founding::init_takes_a_balancer_s_address_that_is_named_twice`.
