// Asking the node.

export async function ask(file, query = {}) {
  // By way of the origin, because a request may not inherit a password from the page's address.
  const address = new URL(`console/${file}`, location.origin + location.pathname);
  address.search = new URLSearchParams(query);
  try {
    const response = await fetch(address, { signal: AbortSignal.timeout(15000) });
    if (!response.ok) throw new Error((await response.text()) || response.statusText);
    return await response.json();
  } catch (error) {
    const isSilent = error instanceof TypeError || error.name === "TimeoutError";
    throw isSilent ? new Error("This node is not answering. Any other serves the same console.") : error;
  }
}
