"""A job's record, turned into where its time went and which host cost most.

`reading` merges the record's files, `accounts` and `blame` give each second a cause and a culprit,
`summary` adds those up, and the rest only show the `Summary`.
"""

from ringsum.tools.report.accounts import Accounts, account_for
from ringsum.tools.report.reading import read_record
from ringsum.tools.report.summary import Summary, summarize

__all__ = ["Accounts", "Summary", "account_for", "read_record", "summarize"]
