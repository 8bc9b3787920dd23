# Operator roles that an earlier release cannot misread

## Problem

Every operator certificate could roll back the fleet and read the decision log. A fleet upgrades its core last, so for a while nodes of 0.4.3 see the new certificates.

## Where the role is

| Option | Result |
| --- | --- |
| A further attribute or an extension | 0.4.3 ignores it, so a viewer is an administrator there |
| A critical extension | OpenSSL refuses an unknown one in the new release too, and Python's `ssl` has no callback that accepts it. Not tried |
| A list in the fleet file | A core with a restored file, or of 0.4.3, takes an unlisted viewer for an administrator |
| The organizational unit (chosen) | A core daemon of 0.4.3 answered a viewer with "names no node ID and role", and served a new administrator |

The same question arises for the deployment's list of certificates, from which renewals take the role. With a further field, the `fleet` commands of 0.4.3 would drop it
when they rewrite the list, and the next renewal would issue an administrator's certificate. The record therefore holds the unit itself, and those commands refuse the list.
The records also travel in the core's settings for `fleet pull`, where that would make an old core refuse every push. So they have their own field there.

Two more members of `Role` would have been less code. But four methods admit `tuple(Role)`, and eight checks test for `Role.OPERATOR`, among them the one that demands the authority's
key from operators during a recovery. Each would have opened silently. A separate `operator_role`, which defaults to administrator, denies instead.

## What each role gets

A viewer can read blobs, and so models and labelled rows, because `compare` runs on the viewer's machine. Running it on the core would have hidden those, and saved the download of a large hub
model. It would also have let any viewer load two such models on a core site. The trusted validation set is the administrator's, because it is a check on publishers.

## The audit log

The events were written in each handler, some before the commit and some after it, and none on a refusal. The router now reports every rejection of an operator's call, so a new method needs no code for that.
A handler logs its success also for a repeated request: a site can commit and stop before it logs, and a duplicate is better than a gap.
