# A registry's huge reply took a server past its memory

**Found by** the independent tests of stress and of our own reports.

**How it showed.** A manifest of 1 GiB was refused, at a peak of 2.1 GiB.

**Cause.** The library read manifests, tokens and errors whole, and our limit was applied afterwards.

**Fix.** With [the library out of the way](pull-token-kills-servers.md), one function reads every such body, and stops at its limit or after 60 s.

**Cost.** None.

**Test.** `test_a_huge_manifest_kills_no_server` in `scenarios`.
