"""The report as one page, which needs no other file and runs no script."""

from importlib.resources import files

from jinja2 import Environment, StrictUndefined

from ringsum.tools.report import plots, text
from ringsum.tools.report.accounts import Accounts
from ringsum.tools.report.causes import USEFUL
from ringsum.tools.report.summary import Summary


def render(accounts: Accounts, summary: Summary) -> str:
    """Names come from workers, so the template escapes them, and the plots have none."""
    template = (files(__package__) / "page.html").read_text("utf-8")
    environment = Environment(autoescape=True, undefined=StrictUndefined, trim_blocks=True)
    return environment.from_string(template).render(
        summary=summary,
        text=text,
        useful=USEFUL,
        plots=plots.draw(accounts, summary),
        status_style=(files("ringsum.tools.watch") / "page/page.css").read_text("utf-8"),
    )
