#!/usr/bin/env python3
"""A stock TLS client reaches a learner and expects its balancer's name, as it would through the balancer. CONTROL=1 has it expect localhost."""
import socket
from notarylib import *


def scenario():
    c = Notarised(learners=["l1"]).up()  # No option adds a name to a certificate. Give it here, once one does.
    host, port = c.address["l1"].split(":")
    must(c.ready("l1", 30))
    try:
        c.tls().wrap_socket(socket.create_connection((host, int(port))), server_hostname="localhost" if CONTROL else "balancer.test").close()
    except ssl.SSLCertVerificationError as error:
        expect(False, error.verify_message)


main(scenario)
