// Fetches the page anew each second. A part that is the same stays, with its tooltip or selection.
for (;;) {
  await new Promise((wake) => setTimeout(wake, 1000));
  try {
    const response = await fetch("./", { signal: AbortSignal.timeout(5000) });
    if (!response.ok) throw new Error(response.statusText);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    for (const part of page.querySelectorAll("[id]")) {
      const shown = document.getElementById(part.id);
      if (!shown.isEqualNode(part)) shown.replaceWith(part);
    }
  } catch (error) {
    const badge = document.getElementById("state");
    badge.textContent = badge.dataset.state = "out of date";
    document.getElementById("summary").textContent = `ringsum status does not answer: ${error.message}`;
  }
}
