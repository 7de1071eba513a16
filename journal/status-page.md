# Who serves the status page

Every port of a node needs a client certificate, and a link must open with no set-up in the browser.
The options were weighed by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Nodes serve it behind mutual TLS | Each viewer must import a key and a private CA into a browser. A node would also need the right to ask every other node for its status. |
| Nodes serve it on a second port with a password | A second kind of credential, and an open port on every voter. |
| The `tally` command serves it on loopback | It uses the viewer's own credentials and the survey that `tally status` makes, and still works when voters are down. Remote viewing takes a port forward. |

The token is in the link's fragment and then in a request header. A cookie would be sent to every other
program that listens on 127.0.0.1.

The relay graph is a wheel once it has more than 24 leaves. With three children a relay, 1,000 learners
have about 670 leaves. Side by side in an 800-pixel picture they would get 1.2 pixels each, and around its
rim they get 3.6. In screenshots from Chromium, a lagging relay and its descendants show as one coloured wedge.
